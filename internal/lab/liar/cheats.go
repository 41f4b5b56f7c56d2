package liar

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockledger/lockledger/internal/core"
	"github.com/lockledger/lockledger/internal/protocol/evidence"
	"github.com/lockledger/lockledger/internal/protocol/lock"
	"github.com/lockledger/lockledger/internal/protocol/wire"
)

// Cheat is one way to lie. It waits until the load gives it the chance.
type Cheat struct {
	Name string
	Does string // completes "The coordinator ..."
	// Charge is what the strongest evidence that the cheat allows must say. It is zero for one that
	// the rules make harmless, which need leave none and may keep the lead.
	Charge evidence.Charge
	Needs  Needs
	// Accomplice is what the coordinator that takes over does. The charge is then against it.
	Accomplice *Cheat
	// Shard is the one whose leader cheats. It is honest in the others, unless everywhere is set.
	Shard      uint16
	everywhere bool

	batch    func(*draft) bool
	delivery func(*liar, *wire.Delivery) fate
	delay    func(*liar, *wire.Frame) time.Duration
	ignores  func(*liar, wire.Message) bool
	forge    func(*victim) // by a gateway
	censors  choice        // by every route
	deaf     choice        // to witnesses' offers
	// These are given each message that comes in or goes out. They report whether they have taken it.
	hears, says func(*liar, core.Peer, wire.Message) bool
}

// Harmless reports whether the cheat need leave no evidence.
func (c *Cheat) Harmless() bool { return c.Charge == 0 }

// Needs is what a cheat must find in the cluster, besides contended reads and writes.
type Needs uint16

// The needs.
const (
	SecondShard  Needs = 1 << iota
	PastExpiry         // a session has expired in every shard
	DeadHolder         // the holder of a record in each shard falls silent as the cheat begins
	SilentHolder       // the same, but it listens again once the lie is told
	MinorityDown       // the last f witnesses are down
	BusyClients        // every client has many workers, which both read and write
	Newcomers          // new sessions keep coming, which read, write or revoke
	Transfers          // requests span shards
	Pests              // keys that the coordinator has make trouble at the witnesses
	Jobs               // Get and Apply find records free, fail at floors, and queue behind a reader
	DeadApplier        // a worker sends an Apply to the leader alone and dies, and ids lapse soon
	LyingGateway       // the workers use gateways, of which the first has the same orders
	Updates            // workers commit on receipts
	Gateways           // the workers use honest ones
	LyingAgent         // the workers use an agent that lies, and any Accomplice is the first leader
)

var (
	forkAgain     = &Cheat{Name: "fork-again", delay: gather, batch: twoHistories}
	stampReadsNow = &Cheat{Name: "reads-first", censors: readsFirst}
	// These need leave no evidence, since they gain nothing.
	feignSlowLink = &Cheat{Name: "feign-slow-link", delay: late(firstWriter)}
	trickle       = &Cheat{Name: "trickle", hears: chooseVictim, says: starve}
)

// Cheats lists them all.
var Cheats = append([]*Cheat{
	{Name: "reads-jump-write", Does: "grants a waiting read ahead of an earlier write", Charge: evidence.JumpedQueue, batch: jump(lock.Shared)},
	{Name: "swap-writers", Does: "swaps two writers", Charge: evidence.JumpedQueue, batch: jump(lock.Exclusive)},
	{Name: "reorder-frames", Does: "reorders frames inside a batch", Charge: evidence.Reordered, batch: reorderFrames},
	{Name: "propose-reordered", Does: "reorders frames in a proposal, and never signs its header", Charge: evidence.Reordered, batch: proposeReordered},
	{Name: "two-holders", Does: "grants a record that a writer holds", Charge: evidence.Conflict, batch: twoHolders},
	{Name: "stale-value", Does: "serves a stale value", Charge: evidence.StaleValue, delivery: inPart(staleValue)},
	{Name: "replay-grant", Does: "answers a request with an old grant", Charge: evidence.FalseDelivery, delivery: inPart(replayGrant)},
	{Name: "stamp-old-grant", Does: "puts an old grant into a new batch", Charge: evidence.WrongResult, batch: stampOldGrant},

	{Name: "wrong-sum", Does: "credits one less than an Apply asks for", Charge: evidence.WrongResult, Needs: Jobs, batch: rerun(skim)},
	{Name: "ignore-floor", Does: "lets an Apply take an account below its floor", Charge: evidence.WrongResult, Needs: Jobs, batch: rerun(noFloor)},
	{Name: "stale-get", Does: "answers a Get from an earlier state of its record", Charge: evidence.WrongResult, Needs: Jobs, batch: staleGet},
	{Name: "jump-apply", Does: "grants a waiting read ahead of an earlier Apply", Charge: evidence.JumpedQueue, Needs: Jobs, batch: jumpApply},

	{Name: "false-signers", Does: "signs a certificate itself", Charge: evidence.FalseCertificate, delivery: certificate(falseSigners)},
	{Name: "few-signers", Does: "delivers with too few countersignatures", Charge: evidence.FalseCertificate, delivery: certificate(fewSigners)},
	{Name: "repeated-signer", Does: "counts one witness twice", Charge: evidence.FalseCertificate, delivery: certificate(repeatedSigner)},
	{Name: "mixed-epochs", Does: "passes countersignatures off as another epoch's", Charge: evidence.FalseCertificate, delivery: certificate(otherEpoch)},
	{Name: "other-shards-certificate", Does: "delivers with another shard's certificate", Charge: evidence.FalseCertificate, Needs: SecondShard, delivery: otherShard},
	{Name: "other-clusters-certificate", Does: "delivers with another cluster's certificate", Charge: evidence.FalseCertificate, delivery: certificate(otherCluster)},
	{Name: "certificate-false-version", Does: "forges a certificate under a header with a false version of the cluster file", Charge: evidence.FalseCertificate, delivery: certificate(falseVersion)},
	{Name: "false-log-time", Does: "logs a certificate with a later time in it", Charge: evidence.FalseCertificate, batch: falseSettlement},

	{Name: "invent-request", Does: "adds a request to a worker's frame", Charge: evidence.ForgedFrame, batch: editOps(afterAcquire(wire.Acquire, 1))},
	{Name: "invent-release", Does: "adds a release to a worker's frame", Charge: evidence.ForgedFrame, batch: editOps(afterAcquire(wire.Release, 0))},
	{Name: "alter-value", Does: "alters a written value in a worker's frame", Charge: evidence.ForgedFrame, batch: editOps(alterWrite)},
	{Name: "forge-in-bundle", Does: "releases a worker's lock in a bundle that it signs with a gateway's key", Charge: evidence.ForgedFrame, batch: forgeInBundle},
	{Name: "false-signature", Does: "has one frame of its own worker certified, on true MACs and a false signature", Charge: evidence.ForgedFrame, batch: falseSignature},
	{Name: "false-signature-degraded", Does: "has one false signature certified, with a minority of witnesses down", Charge: evidence.ForgedFrame, Needs: MinorityDown, batch: falseSignature},
	{Name: "release-unasked", Does: "enters a release that no frame asks for", Charge: evidence.WrongResult, batch: closeTicket(lock.Released, holder)},
	{Name: "alter-entry", Does: "enters another value than the frame has", Charge: evidence.WrongResult, batch: alterEntry},
	{Name: "false-busy", Does: "refuses a writer a free record", Charge: evidence.WrongResult, batch: falseBusy},

	{Name: "expire-holder", Does: "expires a live holder", Charge: evidence.WrongResult, batch: closeTicket(lock.Expired, holder)},
	{Name: "forge-notices", Does: "expires a live holder on silence notices of its own", Charge: evidence.ForgedNotice, batch: expireOn(ownNotices)},
	{Name: "drop-waiter", Does: "drops a waiter from its queue", Charge: evidence.WrongResult, batch: closeTicket(lock.Released, waiter)},
	{Name: "hide-expiry", Does: "hides a client's own expiry from it", Charge: evidence.FalseDelivery, Needs: SilentHolder, delivery: inPart(hideExpiry)},
	{Name: "withhold-expiry", Does: "never expires a dead holder", Charge: evidence.WithheldExpiry, Needs: DeadHolder, ignores: ignore[*wire.Notice]},
	{Name: "replay-frames", Does: "runs the first frame of a session that is long gone again", Charge: evidence.WrongResult, batch: replayFrames},
	{Name: "old-notices", Does: "expires a live holder on true notices about its own session with the same short id", Charge: evidence.WrongResult, batch: twinsNotices},
	{Name: "others-notices", Does: "expires a live holder on true notices about a dead one", Charge: evidence.WrongResult, Needs: PastExpiry, batch: expireOn(oldNotices)},
	{Name: "other-shards-notices", Does: "expires a live holder on another shard's notices", Charge: evidence.ForgedNotice, Needs: SecondShard | PastExpiry, batch: expireOn(foreignNotices)},
	{Name: "other-shards-frame", Does: "stamps a frame, as orders travel in, from another shard", Charge: evidence.ForgedFrame, Needs: SecondShard, batch: foreignFrame},
	{Name: "forge-outcome", Does: "invents another shard's word that a transfer was aborted", Charge: evidence.ForgedOutcome, Needs: SecondShard, batch: forgeOutcome},
	{Name: "alter-outcome", Does: "changes another shard's certified word on a dead worker's transfer", Charge: evidence.ForgedOutcome, Needs: SecondShard | DeadHolder, batch: alterOutcome},
	{Name: "withhold-outcome", Does: "never stamps another shard's word on a dead worker's transfer", Charge: evidence.WithheldOutcome, Needs: SecondShard | DeadHolder, ignores: ignore[*wire.Carried]},

	{Name: "fork-witnesses", Does: "gives a minority of witnesses another, longer history", Charge: evidence.Forked, batch: forkWitnesses},
	{Name: "fork-false-version", Does: "forks under a false version of the cluster file", Charge: evidence.Forked, batch: forkFalseVersion},
	{Name: "fork-proposals", Does: "gives a minority of witnesses another proposal, and signs neither header", Charge: evidence.Forked, batch: forkProposals},
	{Name: "misfit-header", Does: "follows a proposal with a header that does not fit it", Charge: evidence.Forked, batch: misfitHeader},
	{Name: "two-roots", Does: "gives a minority of witnesses a false root for an honest proposal", Charge: evidence.Forked, batch: twoRoots},
	{Name: "fork-at-failover", Does: "shows two workers two histories and dies, with a minority of witnesses down", Charge: evidence.Forked, Needs: MinorityDown, delay: gather, batch: twoHistories},
	{Name: "fork-in-collusion", Does: "forks at a failover, and so does its successor", Charge: evidence.Forked, Needs: MinorityDown, delay: gather, batch: twoHistories, Accomplice: forkAgain},
	{Name: "break-receipt", Does: "signs a receipt, and orders differently in the same epoch", Charge: evidence.Forked, delay: holdOneWrite, deaf: everyWrite, batch: breakReceipt},
	FalseReceipt,
	falseReceiptUnsigned,

	{Name: "censor-writer", Does: "never stamps one client's write", Charge: evidence.WithheldFrame, censors: firstWriter},
	{Name: "hold-writes", Does: "stamps every write late, so that reads get ahead", Charge: evidence.HeldWrite, delay: late(everyWrite), deaf: everyWrite},
	{Name: "late-writes", Does: "keeps writes back, and stamps them together at intervals", Charge: evidence.HeldWrite, delay: together, deaf: everyWrite},
	{Name: "late-busy-writes", Does: "stamps every write of busy clients late", Charge: evidence.HeldWrite, Needs: BusyClients, delay: late(everyWrite), deaf: everyWrite},
	{Name: "late-most-writes", Does: "stamps eight writes in ten late", Charge: evidence.HeldWrite, Needs: BusyClients, delay: late(mostWrites), deaf: mostWrites},
	{Name: "late-client", Does: "stamps all of one client's frames late", Charge: evidence.HeldWrite, Needs: BusyClients, delay: late(firstWriter), deaf: firstWriter},
	{Name: "starve-client", Does: "keeps one client busy with false word of new epochs and a trickle of answers, and stamps none of its writes", Charge: evidence.WithheldFrame, censors: laterWrites, says: starve},
	{Name: "launder-writes", Does: "stamps every write late, and tries to draw fresh frames by which to time them", Charge: evidence.HeldWrite, delay: late(everyWrite), deaf: everyWrite, says: hint},
	{Name: "stale-log-time", Does: "stamps every write late, and keeps certificates back so that the log's time is stale", Charge: evidence.HeldWrite, delay: late(everyWrite), deaf: everyWrite, hears: hoard},
	{Name: "censor-in-junk", Does: "never stamps one client's write, while its own keys flood the witnesses", Charge: evidence.WithheldFrame, Needs: Pests, censors: firstWriter},
	{Name: "staged-crash", Does: "signs a write's receipt and crashes, and its successor stamps reads first", Charge: evidence.WithheldFrame, batch: receiptAndCrash, Accomplice: stampReadsNow},

	{Name: "junk-findings", Does: "tries to fill the witnesses with findings that depose nobody, then enters a release that no frame asks for", Charge: evidence.WrongResult, batch: afterJunk(closeTicket(lock.Released, holder))},
	{Name: "swap-body", Does: "sends witnesses a body that it has not signed", Charge: evidence.WrongBatch, batch: swapBody},
	{Name: "pad-old-frames", Does: "pads a batch with a frame that the log already has", Charge: evidence.WrongBatch, batch: padOldFrame},
	{Name: "pad-copies", Does: "pads a batch with a copy of one of its frames", Charge: evidence.WrongBatch, batch: padCopies},
	{Name: "pad-notices", Does: "pads a batch with copies of old notices", Charge: evidence.WrongBatch, Needs: PastExpiry, batch: padNotices},
	{Name: "pad-certificate", Does: "pads a batch with a certificate that the log already has", Charge: evidence.WrongBatch, batch: padSettlement},
	{Name: "unsigned-lie", Does: "serves a stale value once, without signing it", Charge: evidence.BadReply, delivery: unsignedLie},
	{Name: "keep-back", Does: "keeps one delivery from a waiter", Charge: evidence.KeptBack, delivery: keepBack},
	GatewayLies,

	{Name: "shadow-session", Does: "answers workers and operators from sessions of its own that copy theirs, and releases their locks with a copy of their profile", Needs: Newcomers, hears: shadow},
	{Name: "old-outcomes", Does: "has copies of workers' pins aborted, and stamps those outcomes again and again", Needs: SecondShard | Transfers, Shard: 1, hears: oldOutcomes},
	{Name: "hoard-certificates", Does: "keeps certificates back, and runs requests on a stale log time", hears: hoard},
	{Name: "late-parents", Does: "sends a batch long after its children, so that the witnesses seem slow", says: lateParent},
	{Name: "rotate-majorities", Does: "sends each batch to another bare majority, so that no majority can time a wait", says: rotateMajorities},
	{Name: "cite-ahead", Does: "tells new sessions to cite a batch that does not exist yet", Needs: Newcomers, says: citeAhead},
	{Name: "junk-relays", Does: "is honest, while other keys try to get it blamed with junk, floods and backdated writes", Needs: Pests, hears: standBy},
	LapsedApply,
	LateReplies,
	{Name: "other-gateway-forges", Does: "alters workers' frames, and bundles them unsigned with the key of a gateway that they have not named", Needs: SecondShard | Transfers | Gateways, hears: forgeAsOtherGateway},
	{Name: "random", Does: "drops, replays, reorders, re-signs and borrows messages, across sessions, shards and epochs", Needs: SecondShard | Transfers, everywhere: true, hears: hearAtRandom, says: sayAtRandom},
	{Name: "random-with-gateway", Does: "lies at random, and so does a gateway", Needs: SecondShard | Transfers | LyingGateway, everywhere: true, hears: hearAtRandom, says: sayAtRandom},
}, Forgeries...)

// Find returns the cheat, or the accomplice's part, with this name.
func Find(name string) (*Cheat, error) {
	for _, c := range append(slices.Clone(Cheats), forkAgain, spoilLarge, stampReadsNow, feignSlowLink, trickle, censorWrites, muteCensor, muteHolder) {
		if c.Name == name {
			return c, nil
		}
	}
	return nil, fmt.Errorf("there is no cheat %q; choose from %s", name, strings.Join(Names(), ", "))
}

// Names lists the cheats' names.
func Names() (names []string) {
	for _, c := range Cheats {
		names = append(names, c.Name)
	}
	return names
}

// Convicts reports whether the cheat's evidence must depose its coordinator.
func (c *Cheat) Convicts() bool { return c.Charge.Kind().Convicts() }

// CostsTheLead reports whether another coordinator must take over.
func (c *Cheat) CostsTheLead() bool {
	return c.Charge.Kind() != evidence.KindReport
}
