# One witness that has missed a change of owner makes `Open` give `ErrDenied`

**Found by** an independent test of changes of members. With one site of three cut off during the change, about half of a new worker's commands were told that they were not allowed.

**Cause.** `Open` gave up if the latest dial of any one server was denied, a coordinator included.

**Fix.** A denial counts only from most of a shard's witnesses, by the rule that another release already had.

**Test.** `TestRefusalsSayWhy`, which used to expect `ErrDenied` from one witness, and now expects it from two and from no fewer.

**Cost.** A retired key that reaches only a minority waits for its deadline, and is then told of the denial under `ErrUnavailable`.
