package agent

import (
	"cmp"

	"github.com/lockledger/lockledger"
	"github.com/lockledger/lockledger/internal/tools/agent/agentpb"
)

// Job is an Apply that has been read from the JSON which the agent takes.
type Job struct {
	ID    string
	Names []string
	Steps []lockledger.Step
}

// ReadJob is as strict as the agent is.
func ReadJob(text []byte) (*Job, error) {
	r, c := new(agentpb.ApplyRequest), newRequest()
	err := cmp.Or(strictJSON("json").Unmarshal(text, r), undecoded(r))
	if err == nil {
		c.Changes, err = changesOf(r.Changes)
	}
	if err == nil {
		c.IDs, err = idsOf(r.Once, r.Issued)
	}
	job := &Job{ID: r.GetOnce(), Steps: c.steps()}
	for _, k := range c.Changes {
		job.Names = append(job.Names, k.Name)
	}
	return job, err
}
