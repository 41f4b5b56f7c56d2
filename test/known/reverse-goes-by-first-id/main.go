// The manual's program reverse meets commits that did two jobs each, a bad salary and a good payment. It goes by each commit's
// first id, so it skips one salary and reverses one good payment, and reports success. With CONTROL=1 each job has its own commit.
//
// Symptom: ^WRONG: reverse has succeeded, and
// Seconds: 20
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/test/known/lib/rig"
)

func main() {
	ctx, program := context.Background(), buildReverse()
	rig.Up("--witnesses", "3")
	client := rig.Open()
	before := rig.Must(client.Cursor(ctx))
	job := func(id, payee string) []lockledger.Step {
		return []lockledger.Step{lockledger.Once(id), lockledger.Add("firm", -100), lockledger.Add(payee, 100)}
	}
	jobs, together := [][]lockledger.Step{job("payroll/ann", "ann"), job("invoice/7", "shop"), job("payroll/bo", "bo"), job("rent/3", "landlord")}, 2
	if rig.Control {
		together = 1
	}
	for some := range slices.Chunk(jobs, together) {
		rig.Must(client.Apply(ctx, slices.Concat(some...)...))
	}
	out, err := exec.Command(program, before, "payroll/").CombinedOutput()
	log.Printf("%s", out)
	got := fmt.Sprintf("%s", rig.Must(client.Get(ctx, "ann", "bo", "shop", "landlord")))
	if err == nil && got != "[0 0 100 100]" {
		rig.Wrong("reverse has succeeded, and the two salaries and two good payments stand at %s", got)
	}
	rig.Right("reverse gave %v, and the payments stand at %s", err, got)
}

func buildReverse() string {
	checkout, program := os.Getenv("CHECKOUT"), rig.Must(filepath.Abs("reverse"))
	source := regexp.MustCompile("package main\n[^`]*").Find(rig.Must(os.ReadFile(checkout + "/docs/changes.md")))
	rig.Check(os.WriteFile(program+".go", source, 0o600))
	rig.Check(exec.Command("go", "build", "-C", checkout, "-o", program, program+".go").Run())
	return program
}
