package dev.troupe.node.inspect;

import java.util.List;
import java.util.Map;

/**
 * What only an operator can settle after disks were lost, moved or restored.
 *
 * @param starts the ids of the nodes that have answered, by name
 * @param absent the members that do not answer, and accept no connection
 * @param running those that do not answer, but accept one
 * @param unconfirmed running nodes that may have replaced one which still runs elsewhere
 * @param newcomers the unconfirmed, and those that may turn out so once they are admitted
 * @param disks the ids of former starts whose disks are waited for
 * @param losses what the cluster has on record as lost, in words
 * @param restoring whether every member of a backup has just been restored from it
 * @param backupsSound whether, besides, none has found a store missing or damaged
 * @param settling whether nodes are still joining or catching up, so that more may come to light
 */
public record LooseEnds(
    Map<String, String> starts,
    List<String> absent,
    List<String> running,
    List<String> unconfirmed,
    List<String> newcomers,
    List<String> disks,
    List<String> losses,
    boolean restoring,
    boolean backupsSound,
    boolean settling) {}
