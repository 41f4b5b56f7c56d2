package ledger
import ("os";"strconv")
func xi(n string, d int) int { if v, err := strconv.Atoi(os.Getenv(n)); err == nil { return v }; return d }
var mostInGroup, stretch, drawsAhead, endsAhead = xi("GR",512), xi("ST",32), xi("DA",48), xi("EA",12)
