# The option beside a trade-off did not select it

- **Found by** a model that read the code of the plans.
- **Symptom.** Under `--power-off-price 1`, the row with 2 hosts and 4 moves was labelled `--max-moves 4`. Adding that option delivered the same 3 hosts and 2 moves again.
- **Cause.** The limit only removes plans with more moves, and the price still decides among the rest.
- **Fix.** The summary and the report say that the option replaces the price or `--fewest-moves`.
- **Test.** `MoveTextTest`.
- **Cost.** None.
