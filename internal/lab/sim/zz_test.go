package sim_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lockledger/lockledger/internal/lab/sim"
)

var waste [3]int

// X="clients bandwidth records bytes peak deadlineMs stallMs ticks seed shared"
func TestZZ(t *testing.T) {
	var clients, bw, records, bytes, peak, dl, stall, ticks, seed, shared int
	fmt.Sscan(os.Getenv("X"), &clients, &bw, &records, &bytes, &peak, &dl, &stall, &ticks, &seed, &shared)
	cfg := sim.Config{Seed: uint64(seed)}
	if shared > 0 {
		cfg.Unsent = new(atomic.Int64)
	}
	s := surgeIn(t, cfg, clients, bw)
	s.records, s.value, s.deadline = records, strings.Repeat("x", bytes), time.Duration(dl)*time.Millisecond
	if dl == 0 {
		until := s.Now() + 3*time.Second
		var next func(bool)
		next = func(bool) {
			if s.Now() < until {
				s.mixedJob(3*time.Second, next)
			}
		}
		for range peak {
			next(false)
		}
		s.Run(time.Second)
		s.served = 0
		s.Run(2 * time.Second)
		fmt.Println("R", os.Getenv("X"), "peak", s.served/2)
		return
	}
	const tick = time.Second / 2
	light := min(peak/10, 2000)
	if os.Getenv("WARM") != "" {
		s.warm(1000)
	}
	if os.Getenv("TRACE") != "" {
	}
	var before []int
	if records != 800 && bytes < 9000 {
 before = s.offer(light, tick, 3)
}
	s.written, waste = 0, [3]int{}
	if os.Getenv("TRACE") != "" {
	}
	var burst int
	if stall > 0 { // the program stalls, and all that is due comes at once
		s.Run(time.Duration(stall) * time.Millisecond)
		for i := range 3 * peak * stall / 1000 {
			s.mixedJob(s.deadline, func(ok bool) {
				if ok {
					burst++
				}
			})
			if i%10 == 0 {
				s.Run(time.Second * 10 / time.Duration(peak*15))
			}
		}
	}
	during := s.offer(3*peak/2, tick, ticks)
	s.Run(tick)
	after := s.offer(light, tick, 3)
	s.Run(s.deadline)
	if stall > 0 {
		during = append([]int{burst}, during...)
	}
	sum, worst := 0, 999
	for i := 0; i+4 <= len(during); i += 4 {
 worst = min(worst, 50*(during[i]+during[i+1]+during[i+2]+during[i+3])/peak)
}
	for i := range during {
		during[i] = 200 * during[i] / peak
		sum += during[i]
	}
	for i := range after {
		after[i] = 1000 * after[i] / light
	}
	fmt.Println("R", os.Getenv("V"), "|", os.Getenv("X"), "|", before, during, "worst", worst, "w", 2000*s.written/(len(during)*peak), after, "lost", s.lost(), s.accusations())
}
