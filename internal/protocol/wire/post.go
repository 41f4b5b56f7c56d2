package wire

import "github.com/lockledger/lockledger/internal/base/codec"

// Post makes an Apply the last step of a transfer across shards, so that the home's records are held for no time.
// If the plan is done, its run also commits the legs, as a Decide would. The rules are those of models/posts.
type Post struct {
	Home Ref // the Open that the pins name, which must be of the same session
	// Stop, unless it is zero, says that the job cannot be done in another shard. One less is how many of the changes come before that.
	Stop uint16
	// Refused says that this is for a condition, which the home's Once ids are to remember.
	Refused bool
	Legs    Legs
}

// Code implements codec.Format.
func (p *Post) Code(c *codec.Coder) {
	p.Home.Code(c)
	codec.U16(c, &p.Stop)
	c.Bool(&p.Refused)
	p.Legs.Code(c)
}

// Posts reports whether the operation is an Apply with a Post.
func (op *Op) Posts() bool { return op.Verb == Apply && op.Plan != nil && op.Plan.Post != nil }

func (op *Op) codePost(c *codec.Coder) {
	p := op.Plan
	if c.Reading() {
		p.Post = new(Post)
	}
	p.Post.Code(c)
	total := p.Post.Legs.values()
	for i := range p.Changes {
		total += len(p.Changes[i].Value)
	}
	c.Require(total <= MaxRequest, "values too large")
	stop := int(p.Post.Stop)
	c.Require(stop == 0 || stop > IDs(op.Claims) && stop <= len(p.Changes)+1, "a stop before an id, or beyond the plan")
}
