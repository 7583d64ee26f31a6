package com.rakestone.cli.admin;

import com.rakestone.admin.ExposureSums;
import com.rakestone.engine.api.ResultData;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * An account's exposure over all its groups, with the limits of the first: its home group.
 *
 * @param groupId empty if the account spans groups
 */
record FirmExposure(Optional<Integer> groupId, ResultData.AccountExposure exposure) {
    static Collection<FirmExposure> sumGroups(GroupResults results) {
        Map<String, FirmExposure> sums = new LinkedHashMap<>();
        results.forEachData(
                ResultData.Exposures.class,
                (groupId, exposures) -> exposures
                        .accounts()
                        .forEach(account -> sums.merge(
                                account.account(),
                                new FirmExposure(Optional.of(groupId), account),
                                FirmExposure::addGroup)));
        return sums.values();
    }

    private FirmExposure addGroup(FirmExposure other) {
        return new FirmExposure(Optional.empty(), ExposureSums.addExposures(exposure, other.exposure));
    }
}
