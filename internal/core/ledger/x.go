package ledger
import "github.com/lockledger/lockledger/internal/base/sig"
var xEarly, xUndo, xMark = sig.X("early"), sig.X("undo"), sig.X("mark")
