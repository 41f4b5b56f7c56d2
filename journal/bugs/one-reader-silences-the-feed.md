# One reader could silence the change feed

A witness keeps 1,024 waiting questions, and tells any further reader that it has nothing new. One link could ask all of them, and the other readers then waited with no error.
A link's question now replaces its last. The test is `TestOneLinksQuestionsCrowdOutNoOtherReader`.
