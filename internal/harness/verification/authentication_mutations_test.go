package verification

const openSessionTest = "TestW6ChannelAuthenticatesOnlyTransactionOfAdmittedOpenSession"

// authenticationMutations each remove one check of W6.
var authenticationMutations = []mutation{
	{
		name:      "channel_authenticates_any_signer",
		edits:     []edit{{"internal/node/clients.go", " && hasSession(admission.signer)", ""}},
		detectors: []detector{{simulatorPackage, "TestW6ChannelAuthenticatesOnlyItsOwnSessions", "no client signed"}},
	},
	{
		name:      "channel_authenticates_frame",
		edits:     []edit{{"internal/node/clients.go", "!request.IsFrame() && ", ""}},
		detectors: []detector{{simulatorPackage, openSessionTest, "no client signed.*W6 violated"}},
	},
	{
		name:      "channel_authenticates_command",
		edits:     []edit{{"internal/node/clients.go", " && !request.IsMembershipCommand()", ""}},
		detectors: []detector{{simulatorPackage, openSessionTest, "W6 violated"}},
	},
	{
		name:      "closed_session_authenticates",
		edits:     []edit{{"internal/frontend/session.go", "decrementCount(c.certificateCounts, computeCertificateDigest(identity))", ""}},
		detectors: []detector{{simulatorPackage, openSessionTest, "W6 violated"}},
	},
	{
		name:      "endorsement_without_certificate",
		edits:     []edit{{"internal/channel/session.go", "membership.ComputeChainDigest(chain)", "wire.Digest{}"}},
		detectors: []detector{{simulatorPackage, "TestW6HostKeyEndsWithTheCertificateThatEndorsedIt", "no client signed.*W6 violated"}},
	},
	{
		name:      "request_cached_before_authentication",
		edits:     []edit{{"internal/node/clients.go", "request := parsed.Request", "request := parsed.Request\nn.authenticatedRequests.AddRequest(request)"}},
		detectors: []detector{{simulatorPackage, openSessionTest, "no client signed.*W6 violated"}},
	},
	{
		name:  "invalid_signature_prepared",
		edits: []edit{{"internal/consensus/prepare.go", "if block.HasInvalidSignature {", "if false {"}},
		detectors: []detector{
			{simulatorPackage, "TestW6ChannelAuthenticatesOnlyItsOwnSessions", "no client signed"},
			{simulatorPackage, "TestW6RejectedBlockStaysRejectedAfterLogResponseAndRestart", "no client signed.*W6 violated"},
		},
	},
	{
		name:      "rejected_block_logged",
		edits:     []edit{{"internal/consensus/prepare.go", "if block.HasInvalidSignature {", "if block.HasInvalidSignature {\nc.saveBlocks([]*operation.Block{block})"}},
		detectors: []detector{{simulatorPackage, "TestW6RejectedBlockStaysRejectedAfterLogResponseAndRestart", "no client signed.*W6 violated"}},
	},
	{
		name:      "rejected_block_discarded",
		edits:     []edit{{"internal/consensus/block_store.go", "c.blocks.add(block)", "if !block.HasInvalidSignature {\nc.blocks.add(block)\n}"}},
		detectors: []detector{{simulatorPackage, "TestW6BlockThatOnlySomeBackupsCanAuthenticateHaltsNobody", "liveness at"}},
	},
	{
		name:      "forwarded_without_verification",
		edits:     []edit{{"internal/consensus/forward.go", "c.verifyBeforeForwarding()", ""}},
		detectors: []detector{{simulatorPackage, "TestW6InvalidSignatureRaisesNoSuspicion", "replica_failure at .*wrong signature"}},
	},
	{
		name:      "proposed_without_verification",
		edits:     []edit{{"internal/consensus/propose.go", "c.verifyDeferredSignatures()", ""}},
		detectors: []detector{{simulatorPackage, "TestW6NewPrimaryProposesNoInvalidSignature", "W6 violated"}},
	},
	{
		name: "request_digest_without_signature",
		edits: []edit{
			{"internal/operation/request.go", "bodyDigest[:], message.Signature))\n", "bodyDigest[:]))\n"},
			{"internal/operation/request.go", "bodyDigest[:], message.Signature)), entries", "bodyDigest[:])), entries"},
		},
		detectors: []detector{{simulatorPackage, "TestW6CopyWithInvalidSignatureDoesNotBlockValidRequest", "W6 violated"}},
	},
}
