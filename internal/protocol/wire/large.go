package wire

// OfferOverhead is what a relay counts for beside its frame, which bounds their number too.
const OfferOverhead = 768

// Large reports whether a frame is too large for the share of OfferBytes that one of so many witnesses has.
func (f *Frame) Large(witnesses int) bool { return f.Size()+OfferOverhead > OfferBytes/witnesses }
