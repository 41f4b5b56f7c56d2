package prefetch

import "unsafe"

// This file asks for memory that will soon be written, and does not wait for it. A write to a line that
// the core lacks keeps all later ones waiting, so those misses would not overlap.

// reach is how far ahead of a list's end its memory is asked for. That takes about as long to fill as a miss.
const reach = 768

// Soon asks for *p.
func Soon[T any](p *T) { hint(uintptr(unsafe.Pointer(p)), int(unsafe.Sizeof(*p))) } //nolint:gosec // a hint changes nothing

// Start asks for the first of a list's room.
func Start[T any](list []T) {
	if size := int(unsafe.Sizeof(list[0])); cap(list) > 0 {
		hint(uintptr(unsafe.Pointer(unsafe.SliceData(list))), min(cap(list)*size, reach)) //nolint:gosec // likewise
	}
}

// Grown asks for more of the room of a list that has just grown by n bytes. It may pass the end of that room, which does no harm.
func Grown(list []byte, n int) {
	hint(uintptr(unsafe.Pointer(unsafe.SliceData(list)))+uintptr(len(list)+reach-n), n) //nolint:gosec // likewise
}
