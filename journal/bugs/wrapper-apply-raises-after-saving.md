# A wrapper's `apply` raised after it had saved

**Found by** an independent test of the wrappers.

**How it showed.** A worker added to a balance and, in the same `apply`, stored a digest with the field `bytes` of agent.proto. Both were saved. The wrapper then raised "the value is not text", which reads like a refusal. A caller without an id that corrected the call paid twice.

**Cause.** `apply` read its reply as `get` does, and that raises for a value that is not UTF-8.

**Fix.** Both packages return such a value as bytes, with the code that reads the feed. Nothing else after a write's reply can raise.
Refusing the field would have stopped programs that use it for text. The declared result stays text, since no change of the declared type can give anything else, and a wider one would fail every typed caller's checks.

**Tests.** "apply returns a value that is not text", in both packages.

**Cost.** None.
