package agent

import (
	"bytes"
	"compress/zlib"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/lockledger/lockledger"
)

// maxItems bounds a request's JSON tokens or protobuf fields. They are counted
// before it is decoded, since two bytes of an empty item become about a hundred
// in memory. No request within the client's limits has as many.
const maxItems = 1 << 18

var errManyItems = fmt.Errorf("%w: a request of over %d items", lockledger.ErrTooLarge, maxItems)

// strictJSON replaces connect's codec, which skips unknown fields. With that, a
// misspelt "once" would post a job twice and a misspelt "writes" commit nothing.
type strictJSON string

func (name strictJSON) Name() string { return string(name) }

func (strictJSON) Marshal(m any) ([]byte, error) {
	b, err := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m.(proto.Message))
	return append(b, '\n'), err
}

func (strictJSON) Unmarshal(b []byte, m any) error {
	return decode(b, m, checkTokens, protojson.Unmarshal)
}

// neverNull has the conditions and dates, in lower case. protojson takes a null for an absent field,
// so a caller that has failed to look one of these up would write without it.
var neverNull = []string{"atleast", "ifversion", "ifexists", "issued"}

// checkTokens refuses JSON that has too many tokens, or a null for one of neverNull.
func checkTokens(b []byte) error {
	if len(b) <= maxItems && !bytes.Contains(b, []byte("null")) {
		return nil
	}
	d := jsontext.NewDecoder(bytes.NewBuffer(b))
	for range maxItems {
		token, err := d.ReadToken()
		if err != nil || d.StackDepth() == 0 {
			return err
		}
		if token.Kind() == 'n' {
			if field := d.StackPointer().LastToken(); slices.Contains(neverNull, strings.ToLower(strings.ReplaceAll(field, "_", ""))) {
				return fmt.Errorf("%s is null; give it a value, or leave it out", field)
			}
		}
	}
	return errManyItems
}

// strictProtobuf is the same for gRPC, whose libraries skip unknown fields and take the last of two.
type strictProtobuf struct{}

func (strictProtobuf) Name() string { return "proto" }

func (strictProtobuf) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (strictProtobuf) Unmarshal(b []byte, m any) error {
	return decode(b, m, func(b []byte) error { return checkFields(b, m.(proto.Message).ProtoReflect().Descriptor()) }, proto.Unmarshal)
}

// checkFields refuses a message that has too many fields, an unknown one, or two where one belongs.
// Counting each message by itself is enough, since all of a request's lists are at its top level.
func checkFields(b []byte, message protoreflect.MessageDescriptor) error {
	seen := make([]protoreflect.Name, 0, 16)
	for n := 0; len(b) > 0; n++ {
		number, kind, size := protowire.ConsumeField(b)
		field := message.Fields().ByNumber(number)
		switch {
		case size < 0:
			return protowire.ParseError(size)
		case n == maxItems:
			return errManyItems
		case field == nil || kind != wireType(field):
			return fmt.Errorf("%s has no such field as number %d; generate the caller from this agent's agent.proto", message.Name(), number)
		}
		if !field.IsList() {
			name := field.Name()
			if choice := field.ContainingOneof(); choice != nil && !choice.IsSynthetic() {
				name = choice.Name()
			}
			if slices.Contains(seen, name) {
				return fmt.Errorf("the %s of %s is given twice", name, message.Name())
			}
			seen = append(seen, name)
		}
		if field.Message() != nil {
			_, _, tag := protowire.ConsumeTag(b)
			inner, _ := protowire.ConsumeBytes(b[tag:])
			if err := checkFields(inner, field.Message()); err != nil {
				return err
			}
		}
		b = b[size:]
	}
	return nil
}

// wireType covers the kinds of field that requests have.
func wireType(field protoreflect.FieldDescriptor) protowire.Type {
	switch field.Kind() {
	case protoreflect.StringKind, protoreflect.BytesKind, protoreflect.MessageKind:
		return protowire.BytesType
	default:
		return protowire.VarintType
	}
}

// decode never fails, since connect would answer a codec's error itself, without our code and marks.
// The error's text travels in the message, as an unknown field, and decoding leaves no others.
func decode(b []byte, into any, check func([]byte) error, unmarshal func([]byte, proto.Message) error) error {
	m := into.(proto.Message)
	err := check(b)
	if err == nil {
		err = unmarshal(b, m)
	}
	if err != nil {
		tag := protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType)
		m.ProtoReflect().SetUnknown(protowire.AppendString(tag, fmt.Sprintf("%.500s", err)))
	}
	return nil
}

// undecoded returns the error that decode has left in a request, if there is one.
func undecoded(m any) error {
	left := m.(proto.Message).ProtoReflect().GetUnknown()
	if len(left) == 0 {
		return nil
	}
	text, _ := protowire.ConsumeString(left[protowire.SizeTag(protowire.MaxValidNumber):])
	if text == errManyItems.Error() {
		return errManyItems
	}
	return fmt.Errorf("%w: %s", lockledger.ErrInvalid, strings.ToValidUTF8(text, "?"))
}

// withDeflate adds the one compression beside gzip that gRPC's own libraries offer.
var withDeflate = connect.WithCompression("deflate",
	func() connect.Decompressor { return new(inflater) },
	func() connect.Compressor { return zlib.NewWriter(nil) })

type inflater struct{ io.ReadCloser }

func (i *inflater) Reset(r io.Reader) (err error) {
	i.ReadCloser, err = zlib.NewReader(r)
	return err
}
