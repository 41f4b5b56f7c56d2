package dataset

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/lockledger/lockledger/internal/core/ledger"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

func TestAmountsThatAddWouldRefuseAreNoted(t *testing.T) {
	for values, want := range map[string]string{
		"a;-5\nb;007\nc;text":             "",
		"a;5\nb;1250.50\nc;1.234,5\nd;x":  `add takes only whole numbers, and will refuse 2 of these amounts, such as "1250.50" on line 3`,
		"a;(3)\nb;3-\nc;$3\nd;3 CR\ne;.5": "will refuse 5 of",
		"a;'5\nb;1e3\nc;2e-2\nd;5.\ne;e3": "will refuse 4 of",
		"a;9223372036854775808":           "will refuse 1 of",
	} {
		table, err := Read(strings.NewReader("name;value\n"+values), Options{})
		if err != nil {
			t.Fatal(err)
		}
		if notes := strings.Join(table.Notes, "\n"); (notes == "") != (want == "") || !strings.Contains(notes, want) {
			t.Errorf("%q has the notes %q", values, notes)
		}
	}
}

var files = []struct {
	what, text string
	Options
	want    string // rows, as line:name=value
	problem string
}{
	{what: "plain", text: "name,value\na,1\nb,2", want: "2:a=1 3:b=2"},
	{what: "Excel", text: "\ufeffsep=;\r\nBalances;;\r\n;;\r\nValue;NAME;\r\n1,5;a;\r\n;;\r\n", want: "5:a=1,5"},
	{what: "UTF-16", text: "\xff\xfek\x00e\x00y\x00\t\x00v\x00a\x00l\x00u\x00e\x00\n\x00\xfc\x00\t\x001\x00", want: "2:ü=1"},
	{what: "old Mac", text: "name,value\ra,1\r", want: "2:a=1"},
	{what: "padding", text: "name, value\n a , 1 \nb, \" 2 \"\n", want: "2:a=1 3:b= 2 "},
	{what: "two lines", text: "name,value\na,\"1\n2\"\nb,3\n", want: "2:a=1\n2 4:b=3"},
	{what: "trailing separators", text: "name,value,note\na,1,x,\nb,2,,\n", want: "2:a=1 3:b=2"},
	{what: "an export's odd records", text: "name,value,version,escaped\ntotal,,1,\n", want: "2:total="},
	{what: "joined files", text: "name,value\na,1\nname,value\na,1\nb,2\n", want: "2:a=1 5:b=2"},
	{what: "foreign apostrophe", text: "name,value\na,'=1\nb,base64:AA\n", want: "2:a='=1 3:b=base64:AA"},
	{what: "base64 column", text: "name,value_base64\na,/w==\n", want: "2:a=\xff"},
	{what: "chosen columns", text: "IBAN|name|Saldo\nx|Smith|1\n", Options: Options{Name: "iban", Value: "saldo"}, want: "2:x=1"},
	{what: "no header", text: "{a}/1,1\n", Options: Options{NoHeader: true}, want: "1:{a}/1=1"},
	{what: "Windows-1252", text: "name,value\n\xfc,\x80\n", Options: Options{Encoding: "windows-1252"}, want: "2:ü=€"},
	{what: "JSON Lines", text: `{"name":"a","value":"\u00fc"}` + "\r\n\r\n" + `{"value":12345678901234567890.10,"name":7}`, want: "1:a=ü 3:7=12345678901234567890.10"},
	{what: "JSON array", text: "[\n {\"name\": \"a\",\n \"value\": {\"x\": 1}},\n {\"name\": \"b\", \"value\": \"\"}\n]\n", want: `2:a={"x":1} 4:b=`},
	{what: "a holder beside the account", text: "Account,Holder,Customer ID,Currency,Balance,Limit\n1,Smith,7,EUR,5,9\n2,Smith,7,EUR,5,9\n", want: "2:1=5 3:2=5"},
	{what: "names first", text: "Name,Currency,Balance\nAnn,EUR,1\nBob,EUR,2\nCy Young,EUR,4\n", want: "2:Ann=1 3:Bob=2 4:Cy Young=4"},
	{what: "a chosen key", text: "IBAN,Name,Balance\nDE1,Smith,100\nDE2,Smith,100\nDE3,Jones,20\n", Options: Options{Name: "IBAN", Total: total("220")}, want: "2:DE1=100 3:DE2=100 4:DE3=20"},
	{what: "a note left off", text: "account,balance,note\na,1,closed\nb,2\n", want: "2:a=1 3:b=2"},
	{what: "a row added to an export", text: "name,value,version,escaped\na,1,1,\nb,2\n", want: "2:a=1 3:b=2"},
	{what: "header again, in capitals", text: "name,value\na,1\n\ufeffNAME,Value,\nb,2\n", want: "2:a=1 4:b=2"},
	{what: "a sum by chance", text: "name,value\na,1\nb,2\n\nc,3\n", want: "2:a=1 3:b=2 5:c=3"},
	{what: "like slips", text: "name,value\ntotal/eur,#1\nTotalEnergies,12E45\nname,#FF0000\n", want: "2:total/eur=#1 3:TotalEnergies=12E45 4:name=#FF0000"},
	{what: "double spacing", text: "name,value\n\na,1\n\nJ Smith,2\n", want: "3:a=1 5:J Smith=2"},
	{what: "DOS", text: "account,balance\r\na,1\r\nb,250\x1a", want: "2:a=1 3:b=250"},
	{what: "slips that are meant", text: `{"name":"Total","value":"#N/A"}`, want: "1:Total=#N/A"},
	{what: "exact total", text: "name,value\na,0.1\nb,0.2\nc,\"-1,000\"\nd,09007199254740993\n", Options: Options{Total: total("9007199254739993.30"), Count: new(4)}, want: "2:a=0.1 3:b=0.2 4:c=-1,000 5:d=09007199254740993"},
	{what: "total with a comma", text: "name;value\na;1.250,50\nb;1,234\nc;1\u00a0000\n", Options: Options{Total: total("2251,734")}, want: "2:a=1.250,50 3:b=1,234 4:c=1\u00a0000"},
	{what: "old Mac, with a last line feed", text: "name,value,note\ra,1,x\rb,2,y\r\n", want: "2:a=1 3:b=2"},
	{what: "a carriage return in a cell", text: "name,value\r\r\na,\"1\r2\"\r\n", want: "2:a=1\r2"},
	{what: "a replacement that is meant", text: "\xff\xfek\x00e\x00y\x00,\x00v\x00a\x00l\x00u\x00e\x00\n\x00a\x00,\x00\xfd\xff", want: "2:a=\ufffd"},
	{what: "a replacement in UTF-8", text: "name,value\na,\ufffd", Options: Options{Encoding: "utf-8"}, want: "2:a=\ufffd"},
	{what: "a rule under the header", text: "id,value\n--,-----\na,1\n", want: "3:a=1"},
	{what: "a count above the header that is given", text: "Rows,1\n\nname,value\na,1\n", Options: Options{HeaderLine: 3}, want: "4:a=1"},
	{what: "a name of two lines", text: "name\tvalue\n\"a\nb\"\tred\n", want: "2:a\nb=red"},
	{what: "a long title", text: strings.Repeat("key,value\n", 30) + "name,value\na,1\n", Options: Options{HeaderLine: 31}, want: "32:a=1"},
	{what: "titles that are no rows", text: "\"Acme Bank, Oslo\"\nPrinted:,2027-01-05,\nRows,1\naccount,currency,balance\na,EUR,1\n", want: "5:a=1"},
	{what: "an address", text: "name,value,address\na,1,\"1 High St\nLeeds, Yorkshire, UK\"\n", want: "2:a=1"},
	{what: "limits that could be thousands", text: "account,balance,limit\na,1,500\nb,2000.5,70\nc,3,none\n", want: "2:a=1 3:b=2000.5 4:c=3"},
	{what: "facts about the account", text: "Account,Account Type,Parent Account,Balance\n1,giro,7,5\n", want: "2:1=5"},

	{what: "a header that was sorted among the rows", text: "acct/1,100\nacct/2,250\nname,value\nsavings/1,7\n", problem: `line 1, "acct/1,100", looks like a record`},
	{what: "a header that was sorted to the end", text: "00123;Ann;(1.250,50)\r\naccount;holder;balance\r\n", problem: "looks like a record"},
	{what: "a sorted export with text last", text: "acct/1,500,1,\nmode,live,1,\nname,value,version,escaped\nz,1,1,\n", problem: `line 1, "acct/1,500,1,", looks like a record`},
	{what: "a sorted export's empty value", text: "a,,1,\nname,value,version,escaped\nz,1,1,\n", problem: "looks like a record"},
	{what: "sorted text", text: "colour\tred\nname\tvalue\nsize\tlarge\n", problem: "--header-line 2"},
	{what: "a sorted row without its note", text: "a,1\nname,value,note\nz,1,x\n", problem: "looks like a record"},
	{what: "a sorted row with a split amount", text: "a,1,234.50\nname,value\nz,1\n", problem: "looks like a record"},
	{what: "a sorted row of two lines", text: "a,\"x\nname,value\nz,1\n", problem: "looks like a record"},
	{what: "a sorted row with a stray quote", text: "a,5\" disk\nname,value\nz,1\n", problem: "looks like a record"},
	{what: "rows, an empty line and another file", text: "a,1\nb,2\n\nname,value\nc,3\n", problem: `line 1, "a,1", looks like a record`},
	{what: "rows above a title", text: "a,1\nBalances\nname,value\nc,3\n", problem: `line 1, "a,1", looks like a record`},
	{what: "no header where it is given", text: "Title\nname,value\na,1\n", Options: Options{HeaderLine: 3}, problem: `line 3 is "a,1"`},
	{what: "stray quotes around text", text: "name\tvalue\na\t\"red\nb\tblue\"\n", problem: "line 2: a quote opens here"},
	{what: "mixed line ends", text: "Title\nname,value,note\ra,1,x\r\n", problem: "line 2 has carriage returns"},
	{what: "the wrong encoding", text: "name,value\nM\xfcller,1\nM\xf6ller,1\n", Options: Options{Encoding: "utf-8"}, problem: "line 2 has bytes that are no text"},
	{what: "UTF-16 cut short", text: "\xff\xfek\x00e\x00y\x00,\x00v\x00a\x00l\x00u\x00e\x00\n\x00a\x00,\x001\x002", problem: "line 2 has bytes that are no text"},
	{what: "ditto marks", text: "name\tvalue\tnote\na\t1\t\"\nb\t2\tx\nc\t3\t\"\n", problem: `line 2: a quote opens here and takes in "b\t2\tx"`},
	{what: "ditto marks beside text", text: "name;note;value\na;\";red\nb;\";blue\n", problem: "line 2: a quote opens here"},
	{what: "stray quotes", text: "name,value,note\na,1,\"as agreed\nb,2,5\"\n", problem: "line 2: a quote opens here"},
	{what: "thousands for a currency", text: "account,balance,currency\na,500,EUR\nb,1,234.50\n", problem: `line 3: "1,234.50" may be one amount`},
	{what: "thousands after a dollar", text: "account,balance,currency\na,$5,USD\nb,-$1,234.50\n", problem: `line 3: "-$1,234.50" may be one amount`},
	{what: "thousands after a code", text: "account,balance,note\na,5,new\nb,USD 1,234\n", problem: `line 3: "USD 1,234" may be one amount`},
	{what: "thousands in brackets", text: "account,balance,currency\na,5,USD\nb,(1,234.50)\n", problem: `line 3: "(1,234.50)" may be one amount`},
	{what: "thousands before a minus", text: "account,balance,currency\na,5,USD\nb,1,234.50-\n", problem: `line 3: "1,234.50-" may be one amount`},
	{what: "thousands in credit", text: "account,balance,currency\na,5,USD\nb,1,234.50 CR\n", problem: `line 3: "1,234.50 CR" may be one amount`},
	{what: "cents before a euro", text: "account,balance,note\na,5,new\nb,12,50 €\n", problem: `line 3: "12,50 €" may be one amount`},
	{what: "limits with a currency", text: "account,balance,limit\na,1,500 USD\nb,2000,5000.00 USD\nc,3,none\n", want: "2:a=1 3:b=2000 4:c=3"},
	{what: "thousands beside a date", text: "account,balance,note\nb,1,250.50\nc,20.00,5 JAN\n", problem: `line 2: "1,250.50" may be one amount`},
	{what: "dates", text: "account,balance,note\na,100,paid\nb,250,5 Jan\n", want: "2:a=100 3:b=250"},
	{what: "addresses", text: "account,balance,address\na,1,221 Baker Street\nb,2,3rd floor\nc,3,Rose Cottage\n", want: "2:a=1 3:b=2 4:c=3"},
	{what: "thousands for a blank note", text: "account,balance,note\nb,1,234.50\na,500,\n", problem: `line 2: "1,234.50" may be one amount`},
	{what: "a decimal comma for a currency", text: "account,balance,currency\na,500,EUR\nb,12,50\n", problem: `line 3: "12,50" may be one amount`},
	{what: "holder and bank account", text: "Name,Bank Account,Balance\nAnn,DE1,1\n", problem: `either "Name" or "Bank Account"`},
	{what: "holder and bank account in JSON", text: `{"name":"Ann","bankAccount":"DE1","balance":1}`, problem: `either "name" or "bankAccount"`},
	{what: "an unknown key before a value", text: "Tili,Name,Value\n77,Smith,100\n", problem: `either "Name" or "Tili"`},
	{what: "a member twice", text: `{"name":"a","value":1,"value":2}`, problem: "line 1: it has a field twice"},
	{what: "wrong total", text: "name,value\na,1.25\nb,2\n", Options: Options{Total: total("3.26")}, problem: "add up to 3.25, and the control total is 3.26"},
	{what: "total of a repeated row", text: "name,value\na,1\na,1\n", Options: Options{Total: total("2")}, problem: "add up to 1,"},
	{what: "total with another mark", text: "name;value\na;1,5\n", Options: Options{Total: total("15")}, problem: `line 2: "1,5" cannot be added up`},
	{what: "wrong count", text: "name,value\na,1\n", Options: Options{Count: new(0)}, problem: "it has 1 records, and the control count is 0"},
	{what: "IBAN and holder", text: "IBAN,Name,Balance\nDE1,Smith,100\n", problem: `either "Name" or "IBAN"`},
	{what: "row number and account number", text: "ID,Account No.,Balance\n1,77,100\n", problem: `either "ID" or "Account No."`},
	{what: "holder and number", text: "Name,Kundennummer,Balance\nSmith,77,100\n", problem: `either "Name" or "Kundennummer"`},
	{what: "an unknown key first", text: "Tili,Name,Balance\n77,Smith,100\n", problem: `either "Name" or "Tili"`},
	{what: "holder in JSON", text: `{"customerId":1,"name":"Smith","balance":5}`, problem: `either "name" or "customerId"`},
	{what: "rows would merge", text: "IBAN,Name,Balance\nDE1,Smith,100\nDE2,Smith,100\n", Options: Options{Name: "Name"}, problem: `line 3: "Smith" is also on line 2, in a row that differs`},
	{what: "objects would merge", text: `{"account":1,"currency":"EUR","balance":5}` + "\n" + `{"account":1,"currency":"USD","balance":5}`, problem: "line 2: \"1\" is also on line 1, in a row that differs"},
	{what: "a cell too few", text: "account,currency,balance,limit\na,EUR,1,500\nb,2,900\n", problem: "line 3: it has 3 cells where the header has 4"},
	{what: "balance or limit", text: "account,balance,limit\nb,900\n", problem: "line 2: it has 2 cells"},
	{what: "value or note", text: "name,value,note\na,1,x\nb,closed\n", problem: "line 3: it has 2 cells"},
	{what: "joined in another order", text: "account,balance,limit\na,1,500\naccount,limit,balance\nb,900,2\n", problem: `line 3: "account,limit,balance" is a header`},
	{what: "a header after all", text: "name,value\na,1\n", Options: Options{NoHeader: true}, problem: "line 1: \"name,value\" is a header"},
	{what: "joined without headers", text: "a,1\n\ufeffb,2\n", Options: Options{NoHeader: true}, problem: "line 2: \"\\ufeffb\" or its value"},
	{what: "currency as balance", text: "account,balance,currency\na,EUR,1\n", problem: `line 2: the balance of "a", "EUR", is no amount`},
	{what: "closing balance", text: "account,balance\na,1\nClosing balance,7\n", problem: "line 3: \"Closing balance\" looks like"},
	{what: "subtotal", text: "account,balance\na,1\nTotal EUR,1\nb,2\n", problem: `line 3: "Total EUR" looks like`},
	{what: "total in an export", text: "name,value,version,escaped\na,1,1,\nTotal,1,,\n", problem: `line 3: "Total" looks like`},
	{what: "foreign total", text: "account;balance\n11;1,50\n12;2\nYhteensä;3,50\n", problem: `line 4: "Yhteensä" looks like`},
	{what: "footer set apart", text: "name,value\na,1\n,\nPrinted in,2027\n", problem: `line 4: "Printed in" looks like a footer`},
	{what: "disclaimer", text: "name,value\na,1\nFor information only, and not a statement.\n", problem: `line 3: "For information only" looks like a footer`},
	{what: "rounded name", text: "account,balance\n4.00012E+15,100\n", problem: `line 2: "4.00012E+15" is a number that a spreadsheet has rounded`},
	{what: "names as amounts", text: "account,balance\n1001.0,1\n", problem: `line 2: the name "1001.0" has been formatted`},
	{what: "rounded in an export", text: "name;value;version;escaped\na;1,23457E+11;1;\n", problem: `line 2: "1,23457E+11" is a number`},
	{what: "failed formulas", text: "name,value\na,#N/A\n#REF!,1\nb,#DIV/0!\nc,#WERT!\nd,####\n", problem: `line 6: "####" stands for`},
	{what: "empty", text: " \n", problem: "empty"},
	{what: "unnamed encoding", text: "name,value\na,1\n\xfc,1\n", problem: "line 3 is not UTF-8"},
	{what: "header missing", text: "a,1\nb,2\n", problem: "--no-header"},
	{what: "two candidates", text: "id,account,value\n1,a,1\n", problem: "--name-column"},
	{what: "a customer's name", text: "account,name,balance\n1,Smith,5\n", problem: "--name-column"},
	{what: "a customer's name in JSON", text: `{"id":1,"name":"Smith","balance":5}`, problem: "--name-column"},
	{what: "thousands in an export", text: "name,value,version,escaped\na,1,234.50,7,\nb,2,1,\n", problem: "line 2: it has 5 cells"},
	{what: "totals", text: "name,value\na,1\nTotal:,1\n", problem: `line 3: "Total:" looks like`},
	{what: "blank", text: "name,value\na,\n", problem: `line 2: the value of "a" is blank`},
	{what: "unclear separator", text: "a;1,5\n", Options: Options{NoHeader: true}, problem: "exactly one way"},
	{what: "thousands", text: "name,value\na,1,234.50\n", problem: `line 2: "234.50" is in no column`},
	{what: "thousands before a note", text: "name,value,\na,1,234.50\n", problem: `line 2: "234.50" is in no column`},
	{what: "short", text: "name,value\na\nb,1\n,2\n", problem: "line 2: the row \"a\" has too few cells for a name and a value\nline 4: the name is empty"},
	{what: "open quote", text: "Title\nname,value\na,\"1\nb,2\n", problem: "line 3: extraneous or missing"},
	{what: "twice", text: "name,value\na,1\na,2\n", problem: `line 3: "a" is also on line 2`},
	{what: "long name", text: "name,value\n" + strings.Repeat("n", wire.MaxName+1) + ",1", problem: "line 2: the name has 257 bytes"},
	{what: "long value", text: "name,value\na," + strings.Repeat("v", wire.MaxValue+1), problem: "the limit is 65536"},
	{what: "Once id", text: `{"name":"\u0000a","value":""}`, problem: "zero byte"},
	{what: "null", text: "{\"name\":\"a\",\"value\":1}\n{\"name\":\"b\",\"value\":null}", problem: `line 2: "value" is null`},
	{what: "surrogate", text: `{"name":"a","value":"\ud800"}`, problem: "surrogate"},
	{what: "cut short", text: "{\"name\":\"a\",\"value\":1}\n{\"name\":\"b\",\"va", problem: "line 2: it is not JSON"},
	{what: "array cut short", text: `[{"name":"a","value":1}`, problem: "line 1"},
	{what: "stray bracket", text: "{\"name\":\"a\",\"value\":1}\n}\n{\"name\":\"b\",\"value\":1}", problem: "line 2: there is more"},
}

func total(text string) *Total {
	var t Total
	if err := t.UnmarshalText([]byte(text)); err != nil {
		panic(err)
	}
	return &t
}

func TestFailedCellsAreKnown(t *testing.T) {
	for _, cell := range []string{"#N/A", "#REF!", "#DIV/0!", "#NAME?", "#WERT!", "#¡VALOR!", "#NV", "Err:502", "NULL", "NaN", "1E+15", "-1.5e+10", "4.1E15"} {
		if spoilt(cell) == nil {
			t.Errorf("%s would be loaded", cell)
		}
	}
}

func TestRead(t *testing.T) {
	for _, f := range files {
		table, err := Read(strings.NewReader(f.text), f.Options)
		if err != nil || f.problem != "" {
			if err == nil || f.problem == "" || !strings.Contains(err.Error(), f.problem) {
				t.Errorf("%s: got the error %v, want %q", f.what, err, f.problem)
			}
			continue
		}
		var rows []string
		for r := range table.Rows() {
			rows = append(rows, fmt.Sprintf("%d:%s=%s", r.Line, r.Name, r.Value))
		}
		if got := strings.Join(rows, " "); got != f.want {
			t.Errorf("%s: got %q, want %q", f.what, got, f.want)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, file := range files {
		if len(file.text) < 200 {
			f.Add(file.text, file.NoHeader)
		}
	}
	f.Fuzz(func(t *testing.T, text string, noHeader bool) {
		table, err := Read(strings.NewReader(text), Options{NoHeader: noHeader})
		if err != nil {
			return
		}
		seen := map[string]bool{}
		for r := range table.Rows() {
			if r.Name == "" || r.Name[0] == 0 || len(r.Name) > wire.MaxName || r.Line < 1 || seen[r.Name] {
				t.Fatalf("accepted %+v", r)
			}
			seen[r.Name] = true
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	for _, s := range []string{"", "a", "=1+1", "-25", "-2+3", "@x", "'a", "base64:AA", "a\r\nb", "a\nb", " a", "a ", "\ta", "\xff\x00", "\ufeffa", "\ufffd", `"`, `\.`, "＝1", "name",
		"x;=1+1;", "x; \"@A1", "x|+1+1", "a\n=1+1", "#N/A", "1E+15", "Total", "a\x1a", "x,=1+1", "1,5", "x,"} {
		f.Add("x"+s, s)
		f.Add(s, "value")
	}
	f.Fuzz(func(t *testing.T, name, value string) {
		if name == "" || name[0] == 0 || len(name) > wire.MaxName || len(value) > wire.MaxValue {
			return
		}
		for _, format := range []Format{CSV, TSV, JSONLines} {
			var file bytes.Buffer
			if err := Write(&file, format, []ledger.Kept{{Name: []byte(name), Value: []byte(value), Version: 1}}); err != nil {
				t.Fatal(err)
			}
			if own, ok := map[Format]rune{CSV: ',', TSV: '\t'}[format]; ok {
				checkNoFormula(t, file.String(), own)
			}
			table, err := Read(bytes.NewReader(file.Bytes()), Options{})
			if err != nil || table.Len() != 1 || !slices.ContainsFunc(slices.Collect(table.Rows()), func(r Row) bool { return r.Name == name && r.Value == value }) {
				t.Fatalf("%q was read as %+v, %v", &file, table, err)
			}
		}
	})
}

// checkNoFormula reads the file as spreadsheets do that are set to each separator.
func checkNoFormula(t *testing.T, file string, own rune) {
	t.Helper()
	reader := csv.NewReader(strings.NewReader(file))
	reader.Comma = own
	rows, err := reader.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	cells := rows[1]
	for _, separator := range strings.ReplaceAll(separators, string(own), "") {
		for _, cell := range strings.FieldsFunc(file, func(r rune) bool { return r == separator || r == '\n' })[1:] {
			cells = append(cells, cell, strings.TrimPrefix(strings.TrimLeft(cell, " "), `""`))
		}
	}
	for _, cell := range cells {
		first, _ := utf8.DecodeRuneInString(cell)
		if strings.ContainsRune("=+@\t\r", first) || first == '-' && strings.Trim(cell[1:], "0123456789.") != "" {
			t.Fatalf("a spreadsheet would run %q in %q", cell, file)
		}
	}
}
