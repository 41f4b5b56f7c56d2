package cluster

import "fmt"

// String gives the count, with the Set and a dot before it unless that is zero, as in 2.7. JSON and signed data keep the whole number.
func (e Epoch) String() string {
	if e.Set() == 0 {
		return fmt.Sprint(uint32(e))
	}
	return fmt.Sprintf("%d.%d", e.Set(), uint32(e))
}
