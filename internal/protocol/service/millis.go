package service

import "time"

// PerSecond is the milliseconds in one.
const PerSecond = 1000

// Millis is a Range of Unix milliseconds.
type Millis Range

// Millis returns the same time.
func (r Range) Millis() Millis { return Millis{r.From * PerSecond, r.To * PerSecond} }

// Whole returns the seconds that lie wholly within it.
func (m Millis) Whole() Range { return Range{(m.From + PerSecond - 1) / PerSecond, m.To / PerSecond} }

// Len counts the milliseconds.
func (m Millis) Len() int64 { return Range(m).Len() }

// During returns the part that lies in some seconds.
func (m Millis) During(seconds Range) Millis { return Millis(Range(m).Within(Range(seconds.Millis()))) }

// Times is a set of milliseconds.
type Times struct{ ranges Seconds }

// TimesOf returns those that are in any of some ranges.
func TimesOf(all []Millis) Times {
	ranges := make([]Range, len(all))
	for i, m := range all {
		ranges[i] = Range(m)
	}
	return Times{Union(ranges)}
}

// Length returns how much of it lies in some seconds.
func (t Times) Length(in Range) time.Duration {
	return time.Duration(t.ranges.Count(Range(in.Millis()))) * time.Millisecond
}

// Count is Length in seconds, rounded down.
func (t Times) Count(in Range) int64 { return int64(t.Length(in) / time.Second) }

// Whole returns the seconds that it has throughout.
func (t Times) Whole() (seconds Seconds) {
	for _, r := range t.ranges {
		if whole := Millis(r).Whole(); whole.Len() > 0 {
			seconds = append(seconds, whole)
		}
	}
	return seconds
}
