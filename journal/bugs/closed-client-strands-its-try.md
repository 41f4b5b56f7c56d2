# A client that closed left its try waiting for a home that was down

A session that closed abandoned every pin that it had been granted, and an abandoned pin stays locked until its home answers. While shards were asked in order, a pin existed only after its home had answered.
Once they were asked all at once, a client could get a pin beside a home that had long been down. If it closed before it noticed, the record stayed locked for the rest of the outage.

A pin that has ended before its writes went to the home can be in no commit, so the session now releases it. `TestClosingFreesATryWhoseHomeIsDown` failed before that.
A worker that is killed in the same moment still leaves its pin, since no other party can tell that its home has not committed.
