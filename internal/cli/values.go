package cli

import (
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"
)

// This file has the rules by which every command reads the values of its flags, arguments and environment.

// valueMappers replace kong's own for strings and integers.
func valueMappers() []kong.Option {
	options := []kong.Option{kong.KindMapper(reflect.String, kong.MapperFunc(keepBytes))}
	for kind := reflect.Int; kind <= reflect.Uint64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decimal)))
	}
	return options
}

// decimal reads a whole number in base ten, where kong would take 010 for eight.
// The number may start with a dash, which kong would take for a flag.
func decimal(ctx *kong.DecodeContext, target reflect.Value) error {
	token := ctx.Scan.Pop()
	if token.IsEOL() {
		return errors.New("a number is missing")
	}
	text, bits := fmt.Sprint(token.Value), target.Type().Bits()
	if target.CanInt() {
		n, err := strconv.ParseInt(text, 10, bits)
		if err != nil {
			return fmt.Errorf("%q is not a whole number of %d bits", text, bits)
		}
		target.SetInt(n)
		return nil
	}
	n, err := strconv.ParseUint(strings.TrimPrefix(text, "+"), 10, bits)
	if err != nil {
		return fmt.Errorf("%q is not a whole number from 0 to %d", text, uint64(math.MaxUint64)>>(64-bits))
	}
	target.SetUint(n)
	return nil
}

// byteSize is a number of bytes, with or without a unit.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || n > math.MaxInt64 || slices.Contains(text, ',') { // ParseBytes takes 1,5GB for 15GB
		return fmt.Errorf("%q is not a size, such as 500GB or 1.5TB", text)
	}
	*b = byteSize(n)
	return nil
}

// verbatim is an argument whose bytes are kept. Kong passes a plain string
// through JSON, which replaces those that are not UTF-8.
type verbatim string

func (v *verbatim) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("value")
	*v = verbatim(fmt.Sprint(token.Value))
	return err
}

// keepBytes reads every other string in that way too, such as a file's name.
func keepBytes(ctx *kong.DecodeContext, target reflect.Value) error {
	var v verbatim
	err := v.Decode(ctx)
	target.SetString(string(v))
	return err
}

var (
	// mayBeBlank names the flags and arguments for which an empty or zero value means just that.
	mayBeBlank = []string{"prefix", "value", "command", "admin", "round-trip"}
	// conditions names the flags that decide whether, or what, a command writes. Kong would take a second in place of the first.
	conditions = []string{"once", "issued", "at-least", "count", "total", "until", "cut", "above"}
)

// checkValues refuses a value that a command would pass over, such as that of an unset variable in a script.
func checkValues(parsed *kong.Context) error {
	given := map[*kong.Value]bool{}
	for _, step := range parsed.Path {
		v := step.Positional
		if step.Flag != nil {
			v = step.Flag.Value
		}
		switch {
		case v == nil || slices.Contains(mayBeBlank, v.Name):
		case given[v] && v.Name == "once":
			return errors.New("--once is given twice, and a job has one id")
		case given[v] && slices.Contains(conditions, v.Name):
			return fmt.Errorf("%s is given twice", v.ShortSummary())
		case isEmpty(v.Target):
			return fmt.Errorf("%s is empty", v.ShortSummary())
		case strings.HasPrefix(v.Name, "if-") && v.IsBool() && v.Target.IsZero():
			return fmt.Errorf("%s=false would be no condition at all; leave it out for that", v.ShortSummary())
		case !v.HasDefault && isZero(v.Target):
			return fmt.Errorf("%s must be above zero; leave it out for the default", v.ShortSummary())
		}
		given[v] = true
	}
	return nil
}

func isEmpty(v reflect.Value) bool {
	switch v = reflect.Indirect(v); v.Kind() {
	case reflect.String:
		return v.Len() == 0
	case reflect.Slice:
		for _, item := range v.Seq2() {
			if isEmpty(item) {
				return true
			}
		}
		return v.Len() == 0
	}
	return false
}

// isZero reports whether a number or a time is the one that stands for an absent flag. A flag that can be zero is a pointer.
func isZero(v reflect.Value) bool {
	if t, isTime := v.Interface().(interface{ IsZero() bool }); isTime && v.Kind() == reflect.Struct {
		return t.IsZero()
	}
	return (v.CanInt() || v.CanUint()) && v.IsZero()
}
