# The backup of a healthy follower lacked its last packs

- **Found by** a model that tested the masters.
- **Symptom.** A follower with a slower disk was stopped while rounds committed. A cluster restored from it reported lost packs, and `fetch` of the open run exited with 1.
- **Cause.** A commit needs its packs on only one follower. The other one appends the commit, and fetches them about a second later.
- **Fix.** After its server has stopped, a master fetches the packs that its state and its unapplied entries name. This only adds packs.
- **Test.** `FollowerBackupTest`.
- **Cost.** A master that lacks packs takes up to 5 s longer to stop. One that is killed, or needs longer, can still lack them.
