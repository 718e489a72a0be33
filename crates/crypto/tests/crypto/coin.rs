//! The coin is unique, needs its threshold, and accepts only shares with a valid proof.

use std::collections::BTreeSet;

use mojave_crypto::Digest;
use mojave_crypto::coin::{CoinBase, CoinSecret, CoinShare, CoinVerifier, ShareClaim, deal};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

fn create_committee(validator_count: usize, threshold: usize) -> (Vec<CoinSecret>, CoinVerifier, ChaCha8Rng) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let secrets = deal(validator_count, threshold, &mut rng);
    let verifier = CoinVerifier::new(secrets.iter().map(CoinSecret::public_key));
    (secrets, verifier, rng)
}

#[test]
fn any_threshold_of_shares_gives_the_same_coin_and_fewer_do_not() {
    for (validator_count, threshold) in [(4, 3), (7, 5), (10, 7), (31, 21)] {
        let (secrets, mut verifier, mut rng) = create_committee(validator_count, threshold);
        let mut coins = BTreeSet::new();
        for base in [1, 2].map(|name| CoinBase::new(Digest([name; 32]))) {
            let shares: Vec<_> =
                secrets.iter().map(|secret| secret.create_share(&base).1).enumerate().collect();
            let coin = verifier.combine_shares(&base, &shares);
            for _ in 0..20 {
                let subset: Vec<_> = shares.sample(&mut rng, threshold).copied().collect();
                assert_eq!(verifier.combine_shares(&base, &subset), coin);
                assert_ne!(verifier.combine_shares(&base, &subset[1..]), coin);
            }
            assert!(coins.insert(coin));
        }
    }
}

#[test]
fn batch_verification_rejects_exactly_the_invalid_share() {
    let (secrets, verifier, mut rng) = create_committee(7, 5);
    let bases = [1, 2].map(|name| CoinBase::new(Digest([name; 32])));
    let valid: Vec<_> = (0..7).map(|signer| secrets[signer].create_share(&bases[signer % 2]).0).collect();
    let (own, other) = (valid[2], valid[4]);
    let replacements = [
        own,
        other,
        secrets[2].create_share(&bases[1]).0,
        CoinShare::default(),
        CoinShare { element: other.element, ..own },
        CoinShare { element: [255; 32], ..own },
        CoinShare { key_commitment: other.key_commitment, ..own },
        CoinShare { base_commitment: other.base_commitment, ..own },
        CoinShare { response: other.response, ..own },
        CoinShare { response: [255; 32], ..own },
    ];
    for replacement in replacements {
        let mut shares = valid.clone();
        shares[2] = replacement;
        let claims: Vec<_> = shares
            .iter()
            .enumerate()
            .map(|(signer, share)| ShareClaim { signer, base: &bases[signer % 2], share })
            .collect();
        for (signer, element) in verifier.verify_shares(&claims, &mut rng).into_iter().enumerate() {
            assert_eq!(
                element.is_some(),
                shares[signer] == valid[signer],
                "signer {signer}, {replacement:?}"
            );
        }
    }
    assert!(
        verifier.verify_shares(&[ShareClaim { signer: 7, base: &bases[0], share: &own }], &mut rng)[0]
            .is_none()
    );
}

#[test]
fn secret_survives_its_encoding() {
    let secret = create_committee(4, 3).0.remove(0);
    assert_eq!(CoinSecret::from_bytes(&secret.to_bytes()).unwrap().public_key(), secret.public_key());
    assert!(CoinSecret::from_bytes(&[255; 32]).is_none());
}
