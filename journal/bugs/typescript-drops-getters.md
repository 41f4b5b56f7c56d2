# The TypeScript wrapper dropped an id or a condition that was a getter

Found by an independent test of the wrappers.

**How it showed.** A job whose class had `get once()` was sent with no id, and paid twice. A debit whose `atLeast` was a getter overdrew its account.

**Cause.** Such objects satisfy the types, but a spread and `JSON.stringify` take only an object's own, enumerable properties.

**Fix.** `withOwnFields` reads each field of a request by name, wherever the object has it. Unknown fields of its own still go to the agent, which refuses them.
Refusing every object with a class was ruled out, since those with plain fields have always worked. Python takes only dictionaries, and Java uses generated builders.

**Test.** "an id or a condition counts if it is inherited, as a class's getter is".

**Cost.** A new field of a request must be added to that function's list.
