# Rack codes and a pinned kernel were refused

- **Found by** a model that tested the readers with hand-kept sheets.
- **Symptom.** Hosts in `DC1-A01` and `DC1-A02` counted as two sites, and the note `kernel pinned to 5.15` as a placement rule. 0.3.0 planned both.
- **Cause.** A rack needed an English word or an `R`, and any "pinned to" was a pin.
- **Fix.** A letter and two digits after a site's code are a rack, as is the Japanese word. A version number is no host, unlike an IP address.
- **Test.** `HandwrittenTableTest.rackCodeIsNoSite` and `pinToAVersionIsNoRule`.
- **Cost.** Buildings that are coded as `DC1-A01` and `DC1-B01` count as one site. A bare `A-01` still needs an option.
