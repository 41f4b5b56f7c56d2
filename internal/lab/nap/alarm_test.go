package nap_test

import (
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/nap"
)

func TestAnAlarmNeverRingsEarly(t *testing.T) {
	alarm, err := nap.NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	defer alarm.Close()
	for d := time.Nanosecond; d < 5*time.Millisecond; d *= 2 {
		began := time.Now()
		alarm.Sleep(d)
		if took := time.Since(began); took < d {
			t.Errorf("a sleep of %v ended after %v", d, took)
		}
	}
}
