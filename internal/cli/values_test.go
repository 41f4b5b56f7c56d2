package cli

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/lockledger/lockledger/internal/lab/lengthy"
)

// everyValue yields each flag and argument of each command, with the words that select the command.
func everyValue(t *testing.T, visit func(words []string, v *kong.Value)) {
	var walk func([]string, *kong.Node)
	walk = func(words []string, node *kong.Node) {
		for _, v := range node.Values() {
			visit(words, v)
		}
		for _, child := range node.Children {
			walk(append(slices.Clip(words), child.Name), child)
		}
	}
	walk(nil, newParser(commands).Model.Node)
	if t.Failed() {
		t.Log("values.go has the rules")
	}
}

// read decodes text as the parser does that of a flag, an argument or a variable.
func read(v *kong.Value, text string) (reflect.Value, error) {
	target := reflect.New(v.Target.Type()).Elem()
	err := v.Parse(kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: text}), target)
	return reflect.Indirect(target), err
}

func TestEveryNumberOfEveryCommandIsDecimal(t *testing.T) {
	numbers := 0
	everyValue(t, func(words []string, v *kong.Value) {
		unit := ""
		if plain, _ := read(v, "10"); plain.Type() == reflect.TypeFor[time.Duration]() {
			unit = "s"
		}
		ten, err := read(v, "10"+unit)
		if err != nil || !ten.CanInt() && !ten.CanUint() && !ten.CanFloat() {
			return
		}
		numbers++
		if got, err := read(v, "0010"+unit); err != nil || !got.Equal(ten) {
			t.Errorf("%s %s reads 0010 as %v, %v", words, v.ShortSummary(), got, err)
		}
		for _, text := range []string{"0x10", "0x1p4", "0o10", "0b10", "1_0", "1,0", "1e1", "", " "} {
			if got, err := read(v, text+unit); err == nil {
				t.Errorf("%s %s reads %q as %v", words, v.ShortSummary(), text, got)
			}
		}
	})
	if numbers < 40 {
		t.Errorf("only %d numbers were found", numbers)
	}
}

// parseValues is the parser without its checks of what a command requires, so that one flag can be given alone.
func parseValues(args ...string) error {
	parsed, err := kong.Trace(newParser(commands), args)
	if err != nil {
		return err
	}
	if parsed.Error != nil {
		return parsed.Error
	}
	if _, err := parsed.Apply(); err != nil {
		return err
	}
	return checkValues(parsed)
}

func TestNoFlagOfAnyCommandTakesAnEmptyValueForNone(t *testing.T) {
	lengthy.Test(t)
	everyValue(t, func(words []string, v *kong.Value) {
		if v.Flag == nil {
			return
		}
		flag := "--" + v.Name
		for _, given := range [][]string{{flag + "="}, {flag, ""}} {
			if len(given) == 2 && v.IsBool() {
				continue
			}
			err := parseValues(slices.Concat(words, given)...)
			if refused, may := err != nil && strings.Contains(err.Error(), flag), v.Name == "prefix" || v.Name == "admin" && !v.IsBool(); refused == may {
				t.Errorf("%s %q gives %v", words, given, err)
			}
		}
	})
}

func TestAValueThatWouldBePassedOverIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		"add a -1 --at-least 0":                    "",
		"add a -1 --at-least -010":                 "",
		"add a -1 --at-least 0 --at-least -100":    "--at-least is given twice",
		"add a 1 --if-exists=true --json=false":    "",
		"add a 1 --if-exists=false":                "no condition at all",
		"import f --count 0":                       "",
		"import f --count 1 --count 2":             "--count is given twice",
		"restore f --above 0":                      "",
		"restore f --above 65536":                  "from 0 to 65535",
		"restore f --shards 0":                     "--shards must be above zero",
		"audit --to 0001-01-01T00:00:00Z":          "--to must be above zero",
		"archive --size 0":                         "--size must be above zero",
		"up --archive-size 0":                      "",
		"history a --last 0":                       "",
		"history '' --key 31c07d5e":                "<name>] is empty",
		"verify a ''":                              "is empty",
		"put a ''":                                 "",
		"list ''":                                  "",
		"run a -- printf ''":                       "",
		"bench --part 1/1":                         "",
		"drill faults --round-trip 0 --seconds 01": "",
	} {
		args := strings.Split(strings.ReplaceAll(line, "''", ""), " ")
		if err := parseValues(args...); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, not %q", line, err, want)
		}
	}
}
