package state

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/audit"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/rules"
	"github.com/rivenmoor/heptad/internal/wire"
)

// These constants are part of the replicated rules.
const (
	defaultMaxBytes             = 16 << 30
	defaultMaxKeys              = 10_000_000
	defaultMaxRequestsPerSecond = 500_000
	defaultMaxWorkPerSecond     = 250_000

	// minSignerQuota spares the ordinary signers of a company with a small quota the resending of their chains.
	minSignerQuota = 1 << 20

	// maxExemptWrapBytes admits any real wrap, and keeps the repairs above a quota in proportion to the data keys within it.
	maxExemptWrapBytes = 128

	// A lower rate could keep a company from administering itself; a higher value could overflow.
	minRequestsPerSecond = 10
	minWorkPerSecond     = 10_000
	maxRatePerSecond     = 1_000_000_000
	maxStorageQuota      = 1 << 60

	// Every record's name is in memory, which is scarcer than disk space, so it counts recordWeight times.
	recordOverheadBytes = 64
	recordWeight        = 4

	// A unit of work is about a microsecond of execution. Blocks are shared by cost (V5), so the work
	// that is proportional to a request's size is free, and only the excess is limited.
	recordBytesPerWork      = 512
	principalBytesPerWork   = 128 * recordWeight
	accessRecordWork        = 32
	freeWorkPerOperation    = 8
	requestBytesPerFreeWork = 16
	workBurstDuration       = time.Second
	// A primary can hold log time back by twice the allowed skew (O8). So each block lends a token bucket
	// workCreditPerBlock, up to that total, which log time then repays.
	workCreditPerBlock = 8 * time.Millisecond

	comparedPrincipalsPerWork = 64

	// In debt, maxFreeRevokerCount operators of a company get one transaction per block each, of up to
	// maxFreeRevocationCount revocations. A certificate can take three, and took two before rules revision 2.
	maxFreeRevokerCount    = 4
	maxFreeRevocationCount = 3

	// maxTransactionWork includes the free work, because every other write waits for all of it.
	maxTransactionWork = 30_000

	// These apply instead in a block with the original rules.
	maxOriginalExcessWork         = 1_000_000
	originalPrincipalBytesPerWork = 256 * recordWeight
)

// companyAccount is a company's usage record while a block executes.
type companyAccount struct {
	company string
	record  *wire.UsageRecord
	// initial holds the counts before the current transaction.
	initial usageCounts
	// decodingWork is the part of namespaceMemo.workCount that the company's transactions have caused.
	decodingWork int64
	// freeRevokers holds the IDs that takeFreeRevocation has admitted in this block.
	freeRevokers []string
}

// usageCounts holds the fields of a UsageRecord that the rollback of a transaction restores.
type usageCounts struct {
	byteCount, keyCount, tokenByteCount, revocationByteCount, reservedRevocationCount, tombstoneByteCount int64
	emptyRange                                                                                            *wire.EmptyRange
}

func getUsageCounts(record *wire.UsageRecord) usageCounts {
	return usageCounts{
		record.ByteCount, record.KeyCount, record.TokenByteCount, record.RevocationByteCount, record.ReservedRevocationCount,
		record.TombstoneByteCount, record.EmptyRange,
	}
}

func (r *recordReader) loadUsage(company string) *wire.UsageRecord {
	record := &wire.UsageRecord{}
	r.loadRecord(r.scratch.buildKey(tableUsage, company), record)
	return record
}

func getMaxBytes(quota *wire.Quota) uint64 { return cmp.Or(quota.GetMaxBytes(), defaultMaxBytes) }
func getMaxKeys(quota *wire.Quota) uint64  { return cmp.Or(quota.GetMaxKeys(), defaultMaxKeys) }

func getMaxWork(quota *wire.Quota) uint64 {
	return cmp.Or(quota.GetMaxWorkPerSecond(), defaultMaxWorkPerSecond)
}

func (e *executor) openAccount(company string) *companyAccount {
	for _, account := range e.accounts {
		if account.company == company {
			return account
		}
	}
	record := e.loadUsage(company)
	account := &companyAccount{company: company, record: record, initial: getUsageCounts(record)}
	e.accounts = append(e.accounts, account)
	return account
}

func (e *executor) addUsage(company string, byteCount, keyCount int) {
	record := e.openAccount(company).record
	record.ByteCount += int64(byteCount)
	record.KeyCount += int64(keyCount)
	record.ChangeSequence = e.head.Sequence
}

func (e *executor) saveAccounts() {
	for _, account := range e.accounts {
		if account.record.ChangeSequence == e.head.Sequence {
			e.saveRecord(e.scratch.buildKey(tableUsage, account.company), account.record)
		}
	}
}

// reserveSignerRecord reports whether the log may hold identity; if not, each of its requests carries the chain. A company
// certifies any number of keys for any time, so their records have a quota as large as that of its data.
func (e *executor) reserveSignerRecord(identity *membership.Identity) bool {
	if previous := (&wire.SignerRecord{}); e.loadRecord(buildKey(tableSigner, identity.PublicKey), previous) {
		e.writes.deleteKey(buildTimerKey(computeSignerRemovalTime(previous), timerSigner, identity.PublicKey))
		return true
	}
	company, byteCount := e.getCompanyName(identity.Member), int64(computeRecordBytes(identity.ID))
	usage := e.openAccount(company).record
	if usage.SignerByteCount+byteCount > max(int64(getMaxBytes(usage.Quota)), minSignerQuota) {
		return false
	}
	e.addSignerUsage(company, byteCount)
	return true
}

// addSignerUsage stops at zero, because the original rules counted no record.
func (e *executor) addSignerUsage(company string, byteCount int64) {
	if e.rules.Has(rules.SignerQuota) {
		usage := e.openAccount(company).record
		usage.SignerByteCount, usage.ChangeSequence = max(0, usage.SignerByteCount+byteCount), e.head.Sequence
	}
}

// addNamespaceUsage precedes the write of a scope's record. previous is nil for a new scope.
func (e *executor) addNamespaceUsage(name string, previous, record *wire.NamespaceRecord) {
	byteCount, keyCount := computePrincipalBytes(record), 0
	if previous != nil {
		byteCount -= computePrincipalBytes(previous)
	} else {
		byteCount, keyCount = byteCount+computeRecordBytes(name), 1
	}
	e.addUsage(audit.GetOwner(name), byteCount, keyCount)
	e.addPrincipalWork(record)
}

// addPrincipalWork accounts for copying or encoding a namespace's record.
func (e *executor) addPrincipalWork(record *wire.NamespaceRecord) {
	e.writes.workCount += e.computePrincipalWork(record)
}

func (e *executor) computePrincipalWork(record *wire.NamespaceRecord) int64 {
	if !e.rules.Has(rules.BoundedWork) {
		return int64(computePrincipalBytes(record) / originalPrincipalBytesPerWork)
	}
	return int64(computePrincipalBytes(record) / principalBytesPerWork)
}

func computeRecordBytes(name string) int { return recordWeight * (recordOverheadBytes + len(name)) }

func computePrincipalBytes(record *wire.NamespaceRecord) (byteCount int) {
	for _, grant := range record.Grants {
		byteCount += computeRecordBytes(grant.Grant.GetPrincipal())
	}
	for _, principal := range record.BlockedPrincipals {
		byteCount += computeRecordBytes(principal)
	}
	return byteCount
}

func computeMetadataBytes(record *wire.KeyRecord) (byteCount int) {
	for _, entry := range record.CustomMetadata {
		byteCount += len(entry.Name) + len(entry.Value)
	}
	return byteCount
}

// computeRecordWork exempts the records that loadCached reads, because whether it reads them depends
// on the cache, which differs between replicas. The work of a timer covers its record in tableExpired.
func computeRecordWork(key, value []byte) int64 {
	table := key[0]
	if table >= firstCompanyTimerTable {
		table = tableTimer
	}
	switch table {
	case tableKey, tableVersion, tableBlob, tableWraps, tableDataKey, tableTimer, tablePurge, tableDiscard,
		tableWorkload, tableSpentToken, tableDeferredTimer, tableGrantee, tableEscrowSecret, tableEscrowRequest:
		return 1 + int64(len(key)+len(value))/recordBytesPerWork
	default:
		return 0
	}
}

// transactionMeter applies the quotas to one transaction.
type transactionMeter struct {
	executor     *executor
	operations   []*wire.Operation
	account      *companyAccount
	refillTimeNs *int64
	credit       **wire.WorkCredit
	// These are the executor's work counts at the transaction's start, and where its free work is used up.
	initialWork, initialDecodingWork, freeWorkEnd int64
}

// startMeter reports whether the signer's company has work left. Workloads have their own token
// bucket, so that none of them can delay its own revocation.
func (e *executor) startMeter(requestBytes int, operations []*wire.Operation) (meter transactionMeter, isAllowed bool) {
	meter = transactionMeter{executor: e, operations: operations, account: e.openAccount(e.getCompanyName(e.signer.Member))}
	meter.refillTimeNs, meter.credit = &meter.account.record.OperatorRefillTimeNs, &meter.account.record.OperatorCredit
	if e.signer.Role == pki.RoleWorkload {
		meter.refillTimeNs, meter.credit = &meter.account.record.WorkloadRefillTimeNs, &meter.account.record.WorkloadCredit
	}
	meter.initialWork, meter.initialDecodingWork = e.writes.workCount, e.namespaces.workCount
	meter.freeWorkEnd = meter.initialWork + int64(freeWorkPerOperation*len(operations)+requestBytes/requestBytesPerFreeWork)
	for _, account := range e.accounts {
		account.initial = getUsageCounts(account.record)
	}
	return meter, *meter.refillTimeNs <= e.head.TimeNs+int64(workBurstDuration)+meter.computeCredit()
}

// computeCredit never exceeds the bucket's debt, so an idle company saves none up.
func (m *transactionMeter) computeCredit() int64 {
	e, credit := m.executor, *m.credit
	if !e.rules.Has(rules.WorkCredit) || credit == nil {
		return 0
	}
	limitNs := min(2*e.parameters.MaxClockSkewNs, max(0, *m.refillTimeNs-e.head.TimeNs))
	blockCount := int64(min(e.head.Sequence-credit.Sequence, math.MaxInt32))
	return min(limitNs, credit.CreditNs+blockCount*int64(workCreditPerBlock))
}

// takeFreeRevocation lets an operator revoke once per block while the token bucket is in debt. A stolen operator
// or issuer key shares that bucket with the operator that revokes it. It counts IDs, because a thief can renew a key.
func (m *transactionMeter) takeFreeRevocation() bool {
	maxCount := maxFreeRevocationCount
	if !m.executor.rules.Has(rules.WorkCredit) {
		maxCount = 2
	}
	isRevocation := len(m.operations) <= maxCount && !slices.ContainsFunc(m.operations, func(entry *wire.Operation) bool { return entry.GetRevoke() == nil })
	return isRevocation && m.takeFreeSlot()
}

// takeFreeSlot admits each operator once per block.
func (m *transactionMeter) takeFreeSlot() bool {
	signer, account := m.executor.signer, m.account
	if !m.executor.rules.Has(rules.BoundedWork) || signer.Role != pki.RoleOperator || len(account.freeRevokers) == maxFreeRevokerCount || slices.Contains(account.freeRevokers, signer.ID) {
		return false
	}
	account.freeRevokers = append(account.freeRevokers, signer.ID)
	return true
}

func (m *transactionMeter) getExcessWork() int64 { return m.executor.writes.workCount - m.freeWorkEnd }

func (m *transactionMeter) getDecodingWork() int64 {
	return m.executor.namespaces.workCount - m.initialDecodingWork
}

// checkLimits follows each operation. Bytes and keys are checked after the last one, so a transaction
// may free what it adds.
func (m *transactionMeter) checkLimits(operationIndex int) wire.Code {
	if e := m.executor; !e.rules.Has(rules.BoundedWork) && m.getExcessWork() > maxOriginalExcessWork {
		return wire.Code_CODE_LIMIT_EXCEEDED
	} else if e.rules.Has(rules.BoundedWork) && e.writes.workCount-m.initialWork+m.getDecodingWork() > maxTransactionWork {
		return wire.Code_CODE_TOO_MUCH_WORK
	}
	if operationIndex == len(m.operations)-1 && slices.ContainsFunc(m.executor.accounts, (*companyAccount).hasGrownAboveQuota) &&
		slices.ContainsFunc(m.operations, m.executor.isLimitedByQuota) {
		return wire.Code_CODE_QUOTA_EXCEEDED
	}
	return wire.Code_CODE_OK
}

func (a *companyAccount) hasGrownAboveQuota() bool {
	record := a.record
	return record.ByteCount > max(a.initial.byteCount, int64(getMaxBytes(record.Quota))) ||
		record.KeyCount > max(a.initial.keyCount, int64(getMaxKeys(record.Quota)))
}

// isLimitedByQuota exempts the operations that add bytes in order to withdraw access, or to keep existing values readable.
func (e *executor) isLimitedByQuota(entry *wire.Operation) bool {
	if repair := entry.GetRepairWraps(); repair != nil && e.rules.Has(rules.RepairableWraps) {
		return slices.ContainsFunc(repair.Wraps, func(wrap *wire.KeyWrap) bool { return len(wrap.Ciphertext) > maxExemptWrapBytes })
	}
	// A namespace's blocks can take thousands of times its own bytes. Removing a grant withdraws access without any.
	if entry.GetSetBlock().GetIsBlocked() && e.rules.Has(rules.BoundedRevocations) {
		usage := e.openAccount(e.getCompanyName(e.signer.Member)).record
		return usage.ByteCount > int64(getMaxBytes(usage.Quota))+getMaxRevocationBytes(usage.Quota)
	}
	return entry.GetRevoke() == nil && entry.GetSetBlock() == nil && entry.GetRemoveGrant() == nil
}

func (m *transactionMeter) restoreUsage() {
	for _, account := range m.executor.accounts {
		record, initial := account.record, account.initial
		record.ByteCount, record.KeyCount, record.TokenByteCount = initial.byteCount, initial.keyCount, initial.tokenByteCount
		record.RevocationByteCount, record.TombstoneByteCount = initial.revocationByteCount, initial.tombstoneByteCount
		record.ReservedRevocationCount, record.EmptyRange = initial.reservedRevocationCount, initial.emptyRange
	}
}

// chargeWork also charges a transaction that failed, and may leave the token bucket in debt.
func (m *transactionMeter) chargeWork() {
	work, head, account := m.getExcessWork(), m.executor.head, m.account
	if account.decodingWork += m.getDecodingWork(); m.executor.rules.Has(rules.BoundedWork) {
		work += min(m.getDecodingWork(), max(0, account.decodingWork-freeDecodingWork))
	}
	if work > 0 {
		if m.executor.rules.Has(rules.WorkCredit) {
			*m.credit = &wire.WorkCredit{CreditNs: m.computeCredit(), Sequence: head.Sequence}
		}
		*m.refillTimeNs = max(*m.refillTimeNs, head.TimeNs) + work*int64(time.Second)/int64(getMaxWork(account.record.Quota))
		account.record.ChangeSequence = head.Sequence
	}
}

// checkSetQuota returns CODE_OK if executeSetQuota may apply set.
func (e *executor) checkSetQuota(set *wire.SetQuota) wire.Code {
	quota := set.GetQuota()
	isRateValid := func(rate, minimum uint64) bool { return rate == 0 || minimum <= rate && rate <= maxRatePerSecond }
	switch {
	case e.members.FindMember(set.GetCompany()) < 0:
		return wire.Code_CODE_NOT_FOUND
	case max(quota.GetMaxBytes(), quota.GetMaxKeys()) > maxStorageQuota,
		!isRateValid(quota.GetMaxRequestsPerSecond(), minRequestsPerSecond), !isRateValid(quota.GetMaxWorkPerSecond(), minWorkPerSecond):
		return wire.Code_CODE_INVALID
	default:
		return wire.Code_CODE_OK
	}
}

// executeSetQuota requires that q companies have approved set (M9). A quota may be below the usage.
func (e *executor) executeSetQuota(set *wire.SetQuota) {
	record := e.openAccount(set.Company).record
	selectLimit := func(isKept bool, getLimit func(*wire.Quota) uint64) uint64 {
		if isKept && e.rules.Has(rules.PartialQuotas) {
			return getLimit(record.Quota)
		}
		return getLimit(set.Quota)
	}
	record.ChangeSequence = e.head.Sequence
	record.Quota = &wire.Quota{
		MaxBytes:             selectLimit(set.KeepsMaxBytes, (*wire.Quota).GetMaxBytes),
		MaxKeys:              selectLimit(set.KeepsMaxKeys, (*wire.Quota).GetMaxKeys),
		MaxRequestsPerSecond: selectLimit(set.KeepsMaxRequestsPerSecond, (*wire.Quota).GetMaxRequestsPerSecond),
		MaxWorkPerSecond:     selectLimit(set.KeepsMaxWorkPerSecond, (*wire.Quota).GetMaxWorkPerSecond),
	}
	e.auditQuotaChange(set.Company, record.Quota)
}

func (q *queryEvaluator) readQuota() *wire.QueryResult {
	record := q.loadUsage(q.getCompanyName(q.reader.Member))
	q.observeChange(record.ChangeSequence)
	quota := &wire.Quota{
		MaxBytes: getMaxBytes(record.Quota), MaxKeys: getMaxKeys(record.Quota), MaxWorkPerSecond: getMaxWork(record.Quota),
		MaxRequestsPerSecond: cmp.Or(record.Quota.GetMaxRequestsPerSecond(), defaultMaxRequestsPerSecond),
	}
	return &wire.QueryResult{Code: wire.Code_CODE_OK, Quota: &wire.QuotaStatus{
		Quota: quota, ByteCount: record.ByteCount, KeyCount: record.KeyCount,
		RevocationByteCount: record.RevocationByteCount, MaxRevocationBytes: getMaxRevocationBytes(record.Quota),
	}}
}
