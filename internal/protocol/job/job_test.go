package job

import (
	"strconv"
	"strings"
	"testing"
)

// Short numbers have a way of their own.
func TestANumberIsWhatParseIntReads(t *testing.T) {
	values := []string{"", "-", "+1", "-1", "1/", "1:", "1_0", " 1", "9223372036854775807", "9223372036854775808"}
	for n := 1; n <= 21; n++ {
		values = append(values, strings.Repeat("9", n), strings.Repeat("0", n)+"7")
	}
	for _, value := range values {
		want, err := strconv.ParseInt(value, 10, 64)
		if got, ok := (State{HasValue: true, Value: []byte(value)}).Number(); ok != (err == nil) || ok && got != want {
			t.Errorf("%q reads as %d, %v", value, got, ok)
		}
	}
}
