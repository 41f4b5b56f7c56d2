package sig
import ("os";"strings")
func X(n string) bool { return strings.Contains(","+os.Getenv("X")+",", ","+n+",") }
func init() { if X("pairs") { hashesWide = false } }
