package sim

import (
	"path"
	"reflect"
	"regexp"
	"slices"
)

const (
	// At rest no queue or map of a core has more elements than this. A run has
	// several times as many batches and frames, so one that leaks shows.
	restingSize = 100
	cappedSize  = 1 << 14
)

// These fields keep recent history on purpose, up to an age or a cap that a run does not reach.
var capped = regexp.MustCompile(`\.(evidence|signings)\b`)

// checkSizes goes by reflection, so that it covers each new field without being told.
func (r *run) checkSizes() {
	for _, n := range r.nodes {
		for _, l := range n.loops {
			measure(reflect.ValueOf(l.core), n.Name, map[uintptr]bool{}, func(field string, size int) {
				if size > cappedSize || size > restingSize && !capped.MatchString(field) {
					r.Failf("size: %s still has %d elements", field, size)
				}
			})
		}
	}
}

func measure(v reflect.Value, field string, seen map[uintptr]bool, found func(string, int)) {
	switch kind := v.Kind(); {
	case kind == reflect.Pointer && !v.IsNil() && !seen[v.Pointer()]:
		seen[v.Pointer()] = true
		measure(v.Elem(), field, seen, found)
	case kind == reflect.Struct && slices.Contains([]string{"witness", "coordinator", "session", "gateway", "replica", "members", "learner"}, path.Base(v.Type().PkgPath())):
		for i := range v.NumField() {
			measure(v.Field(i), field+"."+v.Type().Field(i).Name, seen, found)
		}
	case kind == reflect.Map, kind == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		found(field, v.Len())
	}
}
